# One queue and one hedge
