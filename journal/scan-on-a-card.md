# The scan on a graphics card

[The guide](../docs/graphics-cards.md) says what was built. It has not yet been measured on a card.
