"""A black-box check of the documented promises. It imports no code of the product; see README.md."""
