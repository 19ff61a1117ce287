# The list of findings

## Voids

A low space is a connected area of a plan's low pixels. The top of a car is low too, under an intact slab, and made up many of them. So a raised pixel counts only if its ceiling is a metre below the
next floor. One `field` map then has 57 low spaces, and 5 unseen ones beside a finding. Listing all unseen spaces would give about 50 a floor, most of them cars.

An unseen space is cut off 3 m from its finding. Otherwise an unexplored wing is one entry. A person who is reported ahead of the map has none, since all around it is unseen.

Voids need every floor's plan: 9 s for `field` from a cold start, and 5 ms after that. People take 2 ms. So the page polls people always, and voids only while their list is open.

## Decisions

A void has no identity: its centre moves while the map grows. So a decision stores the finding's position, and belongs to whichever finding is there. It also fixes the label, and stays listed
if a confirmed finding loses its evidence. Concurrent decisions resolve to the most cautious, not to the latest, since a rejection that hides a confirmation could cost a life.

## The page

- A list that sorts itself moves another row under the finger, and **Reject** then hits the wrong person. So rows keep their order until **Rank again**.
- Unsearched floor was first a seventh view. That pushed two views off a phone's header, so the plan now shows it while the list is open.
- "Confidence 100%" read as a certainty. It is now a score.
- The labels of unreviewed voids covered up to 5% of a GeoTIFF's plan, so the image has only people and confirmed voids.

## A second look, on a live mission

`field-demo` seed 4641 ran with a thermal camera and a `[site]`, in Chromium at phone and tablet sizes, with taky on loopback. The list had six people. Taps on **Confirm** and **Reject** reached a subscriber of the server, and the PDF and the four GIS formats opened.

| Found | Fix |
|---|---|
| **Route** opened at the list's scroll offset, so on a phone the route's card and its warnings were out of sight. Every tool inherited that offset | A tool opens at its top |
| The outcome of **Set coordinates** was below the edge of a phone | It scrolls into view |
| On a phone, the ages of neighbouring tiles ran together: "118 106 s" | A label that is wider than its tile is left out; the colour stays |
| The PDF gave a route "with 1.5 m of headroom" as "at least 1.2 m high" | It now says that the second is a lower bound |
| A merged text named only whoever saved it | A version keeps the authors whose words it has. Names inside the text would have counted towards its 500 characters, and confused the next merge |
| A phone showed four lines of what the operator was about to accept about missing markers | That banner grows |
