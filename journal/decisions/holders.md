# Sealed shards and arrays of holders
