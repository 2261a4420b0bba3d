# Where the time goes

## The questions

One machine can't run twelve nodes at the sale's rate beside their load, and it has neither stolen time, real packets nor zones. So these need separate machines:

1. In the brief's sale on twelve one-core machines, where does each core's time go, and each request's? Which machines are the slow ones, and why?
2. Do the limits hold while one of them loses power and returns? After payment has been down for 90 s, when has each machine drained its backlog?
3. How far can twelve be pushed, and what gives way first?
4. Do twelve machines of eight cores in three zones carry 100,000 orders a second, also while one zone is cut off?
