# The route's card invited requests without end, and did not warn of a tight route

**Found by** an independent test of the page. After 15 requests, 22 m of a route over stairs were still unverified, and the card offered another. A route for 0.5 m of width had "0.2 m wide" as a plain row.

**Cause.** The answer did not tell floor that scouts can verify from steps, rubble and edges. The card did not compare the certain size with the requested one.

**Fix.** A route has `unverifiable_m`. The card names it, and after one request offers no other if less than 1 m is left besides. It warns if the width or the headroom is under the request.

**Tests:** `test_route_names_the_unverified_length_that_is_on_steps`, `test_card_says_what_may_not_fit_and_what_scouts_cannot_verify`.
