# A round opening in a large deck was filled

**Found by** an independent test of the inputs. A deck of 60 x 40 m, saved as one polygon, lost a 2 m opening of 64 corners, and kept one of 8.

**Cause.** A polygon counted as concave only if one reversed triangle of its fan exceeded 0.01% of its area. A round opening has many small ones.

**Fix.** Their areas are summed. The deck's area was 2,406.0 m², and is now the true 2,396.9 m².

**Left.** Reversed triangles that total under 0.01% still count as rounding.

**Tests:** `test_large_deck_keeps_its_round_opening` in `tests/world/test_inferred_inputs.py`.
