"""Medium access: which frame is sent next, and when."""
