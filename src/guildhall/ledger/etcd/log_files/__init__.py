"""The only code that knows the format of etcd's log files."""
