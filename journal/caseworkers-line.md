# The wait on a caseworker's line

Our benchmarks had measured readers beside a relay, who shared a catalog that was always current, on connections that were always warm. A
caseworker has none of that. [The benchmark](../bench/README.md#a-caseworkers-line) now gives thousands of devices a line each, and has them read rarely.
