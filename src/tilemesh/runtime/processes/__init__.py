"""The driver that runs each node as a process."""
