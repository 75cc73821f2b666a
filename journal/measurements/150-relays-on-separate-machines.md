# Relays and stripes on separate machines

## Question

On one machine with limited links, `946db418` holds a tenth of the rate, with three readers current. Those links have no delay, and that rate needs
little CPU time. Do the route planner's windows and timeouts, and the stripes', hold 150,000 appends/s at a real round trip, with each server leading?
The smallest setup for that has five 8-core servers, four producer machines and three reader machines.
