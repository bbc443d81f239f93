# Mass in 32 bits

Every class block adds to every example's mass, in any order, so the sum must be in fixed point. The
design had tried only doubles. A tally is held for every row, and is sent and saved, so its size
counts: 8 bytes with a 32-bit mass and the true score, 16 with a 64-bit mass.

A mass is relative to last epoch's `R`, with one unit at 2⁻¹⁸. So `R` can grow 16,384-fold in an
epoch before it saturates. The worry was the other end: among thousands of class blocks, most have
less than one unit, and rounding them all down would lose a share of the total. Each block therefore
adds a uniform draw before it truncates, which makes the sum unbiased.

The 64-bit trial changed the field's type and put the unit at 2⁻³², on 42fac96 with the constants of
f4dc8d8. One run each.

| Data | Class blocks | F, 32 bits | F, 64 bits | top-1, 32 | top-1, 64 |
|---|---|---|---|---|---|
| WordNet | 76 | 0.7905 | 0.7905 | 52.84 | 52.85 |
| WordNet, width 1, 3 epochs | 2,404 | 1.0102 | 1.0102 | 52.56 | 52.56 |
| WordNet's raw counts | 76 | 1.7153 | 1.7153 | 49.50 | 49.50 |
| Synthetic, 300,000 rows, 6 epochs | 125 | 0.6813 | 0.6816 | 63.39 | 63.39 |
| The same, width 1, 3 epochs | 4,000 | 0.9095 | 0.9123 | 62.72 | 62.73 |

The wider mass gains nothing, so it is 32 bits.

The range matters in one place. A warm start's first epoch measures the parent's `R` from nothing, and
a trained model's `ln R` ran from −2 to 12 on tf-idf and to 26 on counts. Against `R = 1` a tally
stops at 9.7. That epoch therefore measures against `ln R = 6`. A row beyond 15.7 still saturates, and
is put right an epoch later.
