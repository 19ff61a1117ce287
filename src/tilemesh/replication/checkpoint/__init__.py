"""The tile states from which a later sortie's logs start. See docs/incidents.md."""
