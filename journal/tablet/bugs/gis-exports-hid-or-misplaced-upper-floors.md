# GIS exports hid upper floors' victims, drew routes a floor too low, and cut labels off

**Found by** independent tests of the findings and of the map.

| How it showed | Cause | Fix |
|---|---|---|
| KML hid every victim above the lowest floor, and showed that floor's rejected people | A feature is visible only if its folder is | Every folder is visible, and each feature has its own flag. Subfolders would have changed the layers that GDAL reads |
| Of 29 m of routes on floor 1, 17 m were in floor 0's file | Mapped floor lies millimetres under its level about half of the time | One tolerance of 0.3 m for all points on a surface. Its twin listed a person on sagged floor one floor lower |
| A GeoTIFF's label lost its number near the east or south edge | It was always drawn to the lower right | It changes sides at an edge |
| A bad TAK certificate gave only OpenSSL's text | Not caught | The error names the option, the file and the format |

**Tests.** `tests/viewer/exports/test_gis_floors.py`, whose five cases failed before, and `test_bad_certificate_is_refused_with_its_option_and_format`.
