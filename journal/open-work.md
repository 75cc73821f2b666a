# Open work
