Moved to [journal/world/decisions/textures.md](world/decisions/textures.md).
