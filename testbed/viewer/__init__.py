"""Maps, swarms and clients for tests of the tablet's server and page."""
