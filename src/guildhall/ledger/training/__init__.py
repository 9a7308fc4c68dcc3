"""The transactions that create model versions, and the state that training resumes from."""
