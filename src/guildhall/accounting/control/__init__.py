"""The control log, and the state that it implies: members, profiles, policies and months."""
