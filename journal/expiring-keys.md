# Sealing keys that expire
