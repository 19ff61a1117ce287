"""Messages, identifiers and the interfaces between flight software and hardware."""
