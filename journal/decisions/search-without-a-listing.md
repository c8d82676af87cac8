# Searching without a listing, in a sealed index
