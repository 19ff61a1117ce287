"""The tablet's HTTP API, web page and exports."""
