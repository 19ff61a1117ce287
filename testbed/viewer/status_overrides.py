"""Replaces keys of the status that a page receives."""


def override_status(tablet):
    """Return the status that the page gets from now on."""
    status = tablet.fetch_json("status")
    tablet.page.route("**/api/status*", lambda route: route.fulfill(json=status))
    return status
