Moved to [journal/tablet/decisions/viewer-changes.md](tablet/decisions/viewer-changes.md).
