//! Each bug that the search has found, as a story that does not depend on the luck of a seed.
