"""guildhall agent"""

from guildhall.cli.roles import create_role_app

app = create_role_app("agent", None, "A member's node: reads private data and runs the encoder.")
