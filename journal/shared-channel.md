Moved to [journal/measurement/decisions/shared-channel.md](measurement/decisions/shared-channel.md).
