rows:
  members:
    - { user_id: tech-1, crew: north }
    - { user_id: tech-2, crew: south }
  inspections:
    - { id: pole, crew: north, title: Pole 4417, done: false, stamps: {} }
    - { id: meter, crew: south, title: Meter 88203, done: true, stamps: {} }
  photos:
    - { id: crossarm, inspection_id: pole }
    - { id: seal, inspection_id: meter }

tests:
  - name: A technician gets their crew's inspections, and no photo unasked
    user: tech-1
    sees_only:
      inspections: [{ id: pole, title: Pole 4417, done: false }]

  - name: Photos come on request, but never another crew's
    user: tech-1
    subscriptions:
      - { stream: photos, parameters: { inspection: pole } }
      - { stream: photos, parameters: { inspection: meter } }
    sees: { photos: [crossarm] }
    never_sees: { photos: [seal], inspections: [meter] }

  - name: Someone with no crew gets nothing
    user: visitor
    sees_only: {}
