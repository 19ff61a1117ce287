Moved to [journal/model/decisions/merge-rule.md](model/decisions/merge-rule.md).
